# 63. Sizing Hallbrook
