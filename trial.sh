n=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((n+1)) > /tmp/turn
E=".venv/bin/python -m benchmarks.ends"
case $n in
0) grep -m1 "model name" /proc/cpuinfo; $E --steps 4000;;
1|4) COMMIT_TRIAL="0 4 16 32 64" $E --steps 11000;;
2) COMMIT_TRIAL="0 16 40" .venv/bin/python -m benchmarks.control --rate 333 --dir . 2>/dev/null;;
3) HELD=2048 $E --steps 3000;;
5) true;;
esac 2>&1 | tail -c 1950
