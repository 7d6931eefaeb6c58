#!/bin/bash
# One round of the comparison with an older commit. Run it in each checkout in turn, after `make install`,
# `scripts/get-etcd` and a first replay, on an idle machine with 16 cores or more:
#
#   bash NEW_CHECKOUT/bench/against.sh SEED
#
# A checkout with no requirements.lock needs the new one's.
# Side by side, it plays Fernmoor live on even and on uneven traffic, each with a kill, and replays the latter.
set -eu
seed=$1 scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export PATH=$PWD/.venv/bin:$PATH:$PWD/.tools/bin OPENBLAS_NUM_THREADS=1
live="fernmoor --seed $seed --duration 420 --clients 200 --fault kill --fault-at 380"

# The first commits' live.py has no --uneven, though their simulator does.
sed 's/"simulate", args.scenario,/& "--uneven",/' bench/live.py >"$scratch/uneven.py"
python bench/live.py $live >"$scratch/even" 2>&1 &
(sleep 20; python "$scratch/uneven.py" $live >"$scratch/uneven" 2>&1) &
soundfix simulate fernmoor --uneven --seed "$seed" --duration 400 --out "$scratch/world" >/dev/null
TIMEFORMAT='Replay, CPU time %U s'
{ time soundfix replay "$scratch/world/reports.jsonl" --out "$scratch/result" >/dev/null; } 2>"$scratch/replay"
soundfix score "$scratch/world" "$scratch/result" >>"$scratch/replay"
wait

answers='misses, all|Ghosts ever|Events ever|  3 or more  |Breaches|Cold start'
waits='Within 2 s of|^Third report|^  p99|^Newest|Acknowledgement,|  lost|silence at|Cores busy'
for run in even uneven replay; do
    echo "== $run"
    [ $run = replay ] && rows="$answers|CPU time" || rows="$answers|$waits"
    grep -E "$rows" "$scratch/$run" | sed -E 's/ +[<>]=.*//; s/^ +//; s/ +/ /g'
done
