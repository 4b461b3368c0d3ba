n=$(cat /tmp/slot 2>/dev/null || echo 0); echo $((n+1)) > /tmp/slot
m="timeout 130 .venv/bin/python -m benchmarks.trial 40 16 6000"; c="timeout 80 .venv/bin/python -m benchmarks.control --seconds 8 --dir build"; mkdir -p build
case $n in
0) NO_LATE=1 $m;;
1) $m;;
2) WRITES=5 $m;;
3) UV=1 $m;;
4) $c --rate 2000 2>/dev/null; UV=1 $c --rate 2000 2>/dev/null; EACH=0.0004 $c --rate 2000 2>/dev/null;;
5) $c --hospitals 400 --servers 64 --rate 300 --repeats 2 2>/dev/null;;
esac; true
