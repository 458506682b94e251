#!/usr/bin/env python3
# count.py LABDIR SECONDS PAIRS
import sys,os,time,re,collections
lab,secs,pairs=sys.argv[1],float(sys.argv[2]),int(sys.argv[3])
def snap():
    procs={}
    for p in os.listdir('/proc'):
        if p.isdigit():
            try:
                cwd=os.readlink(f'/proc/{p}/cwd')
                if not cwd.startswith(lab): continue
                cmd=open(f'/proc/{p}/cmdline').read().replace('\0',' ')
                ns=n=w=0
                for t in os.listdir(f'/proc/{p}/task'):
                    a=open(f'/proc/{p}/task/{t}/schedstat').read().split(); ns+=int(a[0]); w+=int(a[1]); n+=int(a[2])
                side='east' if 'east' in cwd else 'west'
                if ' agent ' in cmd: k='agent '+cmd.split('--server ')[1][:4]
                elif ' coordinator ' in cmd: k='ctl coordinator'
                elif ' witness ' in cmd: k='ctl etcd'
                elif 'daemon' in cmd: k='lab link'
                else: k='pg '+side+' '+names.get(p,re.sub(r'postgres: (\S+: )?','',cmd).strip()[:22] if 'postgres:' in cmd else 'postmaster')
                procs[p]=(k,ns,n,w)
                st=open(f'/proc/{p}/stat').read().rsplit(')',1)[1].split(); procs[p+'c']=(' '.join(k.split()[:2])+' ENDED',(int(st[13])+int(st[14]))*10**7,0,0)
            except Exception: pass
    return procs
import subprocess,glob
names={}
for f in glob.glob(lab+'/**/postmaster.pid',recursive=True):
    l=open(f).read().split('\n')
    o=subprocess.run(['psql','-XAt',f'host={l[4] or "127.0.0.1"} port={l[3]} user=postgres dbname=postgres','-wc',"select pid, application_name from pg_stat_activity where application_name<>''"],capture_output=True,text=True)
    for r in o.stdout.split('\n'):
        if '|' in r: names[r.split('|')[0]]=r.split('|')[1].replace('tidemark ','')
a=snap();time.sleep(secs);b=snap()
T=collections.defaultdict(lambda:[0,0,0])
for p,(k,ns,n,w) in b.items():
    o=a.get(p,(k,0,0,0))
    for key in (k,'= '+' '.join(k.split()[:2]) if k[0]=='p' else None,'== pair' if k[0] in 'pa' else '== shared'):
        if key: d=1 if k[0] in 'cl' else pairs; T[key][0]+=(ns-o[1])/1e6/secs/d; T[key][1]+=(n-o[2])/secs/d; T[key][2]+=(w-o[3])/1e6/secs/d
for k in sorted(T):
    if T[k][0]>=0.4: print(f'{k:36}{T[k][0]:7.1f} ms/s {T[k][1]:7.0f} wakes/s {T[k][2]:7.1f} wait')
