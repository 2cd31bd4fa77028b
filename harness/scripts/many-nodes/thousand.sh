# shellcheck shell=bash disable=SC2034,SC2154
# The stand-in for Harborline on 999 servers of one core: a group for each shard, and four faults in turn. A file of settings
# for step.sh sets hosts, work and results, and then reads this one. See README.md.

# The first five vote, the next coordinate, and exactly 936 hold data, so that no set of three has two indices.
empty=$((${#hosts[@]} - 936)) coordinators=$((${#hosts[@]} - 941))
starts_per_second=0 load_options=(--groups "orders=480,suppliers=64,buyers=8")

# The compiler needs the whole warm-up.
ramp=210 warmup=300 looks=(230 275) watched=at-looks
healthy=60 turn=22 pause=12 faults=(kill pause zone assembler return none)
