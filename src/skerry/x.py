import os
X={k:float(v or 1) for k,_,v in (s.partition("=") for s in os.environ.get("X","").split(",") if s)}
