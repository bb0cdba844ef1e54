#!/bin/bash
# The trials of journal 3121: trial.sh NUMBER
export TRIAL_TRACE=/dev/shm/trace; rm -f $TRIAL_TRACE
sed -e 's/^at_s = 300/at_s = 60/' -e 's/^for_s = 90/for_s = 20/' scenarios/three-seasons.toml > scenarios/trial.toml
S=".venv/bin/python benchmarks/short_run.py"
show() { grep -v '^kind\|^blocked\|^saved at\|^emulator\|^world\|^eject\|^MB\|stall\|writes\|^every\|^lag\|^harness\|^radio_\|^skerry\|^python' | cut -c1-330; }
case $1 in
1) $S scenarios/trial.toml 312011 25 95 3 | show;;
2) TRIAL_SURGE=1 $S scenarios/trial.toml 312011 25 95 3 | show;;
3) TRIAL_SURGE=1 TRIAL_TIE_S=0.45 $S scenarios/trial.toml 312011 25 95 3 | show;;
4) (until [ -e $TRIAL_TRACE ]; do sleep 0.5; done; sleep 8; for i in $(seq 14 31); do setsid taskset -c $i timeout 35 sh -c 'while :; do :; done' & done; wait) &
   $S scenarios/three-seasons.toml 312012 20 126 3 | show; wait;;
*) exit;;
esac
.venv/bin/python benchmarks/trial_trace.py $TRIAL_TRACE $(( $1 < 4 ? 2 : 0 ))
