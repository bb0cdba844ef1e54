import sys,collections,glob,os
kind,a,b,n=sys.argv[1],float(sys.argv[2]),float(sys.argv[3]),int(sys.argv[4])
t0=float(open(os.environ['PROF']+'/t0').read())
inc=collections.Counter(); files=glob.glob(os.environ['PROF']+f'/{kind}*'); tot=0
for p in files:
  for l in open(p):
    t,d,st=l.split(); d=float(d)
    if not a<=float(t)-t0<b: continue
    tot+=d; fs=[f for f in st.split(';') if '<' not in f and not f.startswith(('Handle','AsyncStation._gu'))]
    for f in set(fs)-{'C'}: inc[f]+=d
    if fs in ([],['C']): inc['C']+=d
k=1000/len(files)/(b-a)
print(f"{kind} {a:.0f}-{b:.0f} {tot*k:.1f}ms/s:",' '.join(f"{f.split('.')[0][:7] if '.' in f else ''}.{f.split('.')[-1].strip('_')[:12]} {100*d/tot:.0f}" for f,d in inc.most_common(n)))
