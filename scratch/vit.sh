echo >> ../count; export PYTHONPATH=$PWD PATH=$PWD/.venv/bin:$PATH
case $(wc -l < ../count) in
1) timeout -k 3 820 python -P scratch/vit.py 2>&1;;
2) free -g | sed -n 2p; timeout -k 3 240 python -m benchmarks.networks vit-b16 --measure passes --seconds 50 2>&1; cat ../trail; tail -c 1100 build/v*/said;;
3) find build/v*/run -name '*.log' -not -path '*egress*' -not -name 'ledger*' | xargs grep -hiE 'warn|error|stall' | cut -c1-190 | tail -10;;
esac; exit 0
