# 62. Central on the real floor
