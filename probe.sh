case $PWD in *start*) exit 0;; esac
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n; [ $n = 1 ] && export FX_PROCS=2
D=$(mktemp -d /tmp/b.XXXX); chmod 755 $D
timeout -s INT -k 10 200 bin/tidemark-lab bench --size dense --warmup 25s --for 15s --keep --dir $D >$D/out 2>$D/err & B=$!
until grep -q 'warming up' $D/err || ! kill -0 $B 2>/dev/null; do sleep 0.5; done
W=$(cat $D/*/log/agent*.log $D/*/log/coord*.log | grep -cE 'WARN|ERROR'); for f in $D/*/log/agent*.log $D/*/log/coord*.log; do : > $f; done
V=$(vmstat 5 5 | tail -4 | awk '{printf "r%s b%s bo%s cs%s us%s sy%s id%s; ",$1,$2,$10,$12,$13,$14,$15}')
C=$(python3 count.py $D 4 60 | awk '{n=NF; k=""; for(i=1;i<=n-6;i++)k=k" "$i; printf "%d%s/%d\n",$(n-5),k,$(n-3)}' | sort -rn | head -24 | sed 's/pg east/E/;s/pg west/W/;s/tidemark //;s/ postgres.*\//\//' | paste -sd';')
until grep -q 'checking the' $D/err || ! kill -0 $B 2>/dev/null; do sleep 0.5; done
L=$(cat $D/*/log/agent*.log $D/*/log/coord*.log | grep -aE 'WARN|ERROR' | sed -E 's/^[^ ]+ //; s/[0-9]+/N/g; s/level=|msg=|server=[^ ]+|stopped, and will start again|WARN//g' | cut -c1-120 | sort | uniq -c | sort -rn | head -3 | tr -s ' ')
wait $B
echo "procs=$FX_PROCS setupwarn=$W $V"; echo "$C"; echo "$L"; grep -E 'enrolling|warming|checking|failed' $D/err | cut -c1-90|sed -E 's/(.{20})[a-z ,0-9]*$/\1/'; grep -E '^(age|load|points|cpu|checked)|VIOL' $D/out | cut -c1-170 | tr -s ' ' | head -7; rm -rf $D; true
