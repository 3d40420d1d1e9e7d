#!/bin/sh
# Simulates the seeds FIRST to LAST, a few in each process, so that a panic or a hang costs only those.
# Usage: sweep.sh FIRST LAST [PROCESSES [FOLDER]]. Each batch that fails leaves its output and traces in FOLDER.
# PACKAGE=disaster runs the simulator in that folder instead.
set -eu
first=$1
export last="$2" batch=10
processes=${3:-$(nproc)}
folder=${4:-$(mktemp -d)}
mkdir -p "$folder"
folder=$(realpath "$folder")
(cd "$(dirname "$0")/${PACKAGE:-.}" && go test -c -o "$folder/simulation.test" .)
cd "$folder"
echo "the traces of failing seeds go to $folder"
# shellcheck disable=SC2016 # the inner shell expands them
seq "$first" "$batch" "$last" | GOMAXPROCS=1 GOGC=400 xargs -P "$processes" -n 1 sh -c '
	seeds=$0-$(($0 + batch - 1 < last ? $0 + batch - 1 : last))
	if ./simulation.test -test.run "^TestSeeds$" -test.timeout 5m -seeds "$seeds" -traces . >"$seeds.txt" 2>&1; then
		rm "$seeds.txt"
		echo "$seeds passed"
	else
		echo "$seeds FAILED: see $seeds.txt"
		exit 1
	fi'
