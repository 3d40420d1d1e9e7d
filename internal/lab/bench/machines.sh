#!/usr/bin/env bash
# One machine's part in a render night on separate test machines. Every machine runs each step at once, as root.
#
#   machines.sh HOST LOGS up                          starts the stores, the day nodes and the mounts
#   machines.sh HOST LOGS set-up TREE [flags]         writes the mounts' tree by those flags, and the Go clients' lighter one
#   machines.sh HOST LOGS run TREE START WARM END [GROW:SHRINK...]
#   machines.sh HOST LOGS load NAME START WORKLOAD [flags]   runs any other workload on each machine of Go clients
#   machines.sh HOST LOGS tcp                         has each day node send to a machine of Go clients, with iperf3
#   machines.sh HOST LOGS clean                       once the programs have been ended
#
# HOST is this machine's name in one of the lists $DAYS, $NIGHTS, $STORES, $WORKERS and $CLIENTS. $PROGRAMS holds shoal,
# a formatted bucket in seed/, and its creds/. START is a Unix time, and the other times are seconds after it.
# Without $NIGHTS, a shrink drains the last quarter of the day nodes.
# Each worker and client leaves a share in LOGS, and every machine a record, for "shoal bench merge".
set -eu
: "${PROGRAMS:?}" "${DAYS:?}" "${STORES:?}"
me=$1 logs=$2 step=$3
shift 3
programs=$(realpath "$PROGRAMS") dir=/var/tmp/shoal zones=(a b c)
shoal=$programs/shoal
bench=${BENCH:-$shoal} # a later release's load can drive an earlier one's mounts
nodes_each=${NODES_EACH:-3} mounts_each=${MOUNTS_EACH:-20} clients_each=${CLIENTS_EACH:-475}
read -ra day_flags <<<"${DAY_FLAGS:---journal-size 8GiB --cache-memory 256MiB --cache-disk 10GiB}"
read -ra night_flags <<<"${NIGHT_FLAGS:---cache-memory 256MiB --cache-disk 2GiB --max-memory 5GiB}"
read -ra light_flags <<<"${LIGHT_FLAGS:---rate 60 --modules 100 --layers 25 --frame-room 10GB}"
read -ra days <<<"$DAYS"
read -ra stores <<<"$STORES"
export AWS_EC2_METADATA_DISABLED=true AWS_ACCESS_KEY_ID=x AWS_SECRET_ACCESS_KEY=y AWS_REGION=us-east-1

# among succeeds if this machine is in a list, and then sets its place, zone and first node, and the list's length.
among() {
	read -ra hosts <<<"$1"
	for place in "${!hosts[@]}"; do
		zone=${zones[place % 3]} addr=${days[place % ${#days[@]}]}:7460,${days[0]}:7460 length=${#hosts[@]}
		if [[ ${hosts[place]} == "$me" ]]; then return 0; fi
	done
	return 1
}
commas() { (IFS=, && echo "$*"); }
sleep_until() { sleep $(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0)); }
node() { # NAME NUMBER flags
	"$shoal" node run --bucket s3://shoal --endpoint http://127.0.0.1:9000 --credential "$programs/creds/node.pem" --name "$1" --zone "$zone" \
		--listen ":$((7460 + $2))" --advertise "$me:$((7460 + $2))" --debug-listen "127.0.0.1:$((7560 + $2))" --metrics-listen "127.0.0.1:$((7660 + $2))" \
		--journal "$dir/$1/journal" --cache "$dir/$1/cache" "${@:3}" >>"$logs/$1.log" 2>&1
}
share() { # PROGRAM TREE flags
	"$1" bench render-night --tree "$2" --share "$place/$length" --start-at "$(date -u -d "@$start" +%FT%TZ)" \
		--warm-up "${warm}s" --duration "$((end - warm))s" --json "$logs/$2.json" --html '' "${@:3}" >"$logs/$2.log" 2>&1 || true
	gzip "$logs/$2.json"
}
record() { # ROLE LAST-METRICS-NUMBER flags
	"$bench" bench record "$logs/$tree.record.gz" --name "$me" --role "$1" --duration "$((start + end + 15 - EPOCHSECONDS))s" \
		--metrics "$(seq -s, -f 127.0.0.1:%g 7660 $((7660 + $2)))" "${@:3}" >"$logs/$tree.record.log" 2>&1 &
}
mounts=$(seq -s, -f "$dir/%g" "$mounts_each")
ulimit -n "$(ulimit -Hn)"
mkdir -p "$dir"

case $step in
up)
	if among "$STORES"; then
		cp -a "$programs/seed/." "$dir"
		"$bench" dev store --data "$dir" --listen :9000 >"$logs/store.log" 2>&1 &
	elif among "$DAYS $NIGHTS"; then
		"$bench" dev spread --stores "$(commas "${stores[@]/%/:9000}")" >"$logs/spread.log" 2>&1 &
	fi
	sleep 2
	if among "$DAYS"; then node "day$place" 0 "${day_flags[@]}" >/dev/null 2>&1 & fi
	sleep 10
	if among "$WORKERS"; then
		for i in $(seq "$mounts_each"); do
			mkdir -p "$dir/$i"
			"$shoal" mount "$dir/$i" --addr "$addr" --credential "$programs/creds/client.pem" --zone "$zone" \
				--cache-memory 256MiB --debug-listen "127.0.0.1:$((7560 + i))" --metrics-listen "127.0.0.1:$((7660 + i))" >"$logs/mount$i.log" 2>&1 &
		done
		timeout 60 sh -c "until [ \$(grep -c ' $dir/[0-9]* ' /proc/mounts) = $mounts_each ]; do sleep 0.2; done"
	fi
	;;
set-up)
	if among "${WORKERS%% *}"; then
		"$bench" bench render-night --mount "$mounts" --tree "$1" --setup-only --frame-size 10MB-25MB --frame-room 80GB \
			--textures 480 --texture-size 16MiB --assets 5000 --shots 64 "${@:2}"
		"$shoal" flush --addr "$addr" --credential "$programs/creds/admin.pem"
	elif among "${CLIENTS%% *}"; then
		"$shoal" bench render-night --addr "$addr" --credential "$programs/creds/client.pem" --tree "$1-light" --setup-only \
			--frame-size 40KB-100KB --textures 64 --texture-size 2MiB --tiles 32 --assets 20000 "${light_flags[@]}"
	fi
	;;
run)
	tree=$1 start=$2 warm=$3 end=$4
	shift 4
	watch=() peers=(--peers "$(commas "${days[@]/%/:7459}")")
	if among "$DAYS"; then
		others=("${days[@]:0:place}" "${days[@]:place+1}")
		record day 0 --listen :7459 --peers "$(commas "${others[@]/%/:7459}")" --sync-in "$dir"
	elif among "$NIGHTS"; then
		record night "$nodes_each" "${peers[@]}" --sync-in "$dir"
	elif among "$WORKERS"; then
		record worker "$mounts_each" "${peers[@]}"
	elif among "$CLIENTS"; then
		record client 0
	else
		record store 0
	fi
	if [[ ${WATCH:-1} == 1 ]] && among "${WORKERS%% *} ${CLIENTS%% *}"; then watch=(--admin-credential "$programs/creds/admin.pem"); fi
	if among "$WORKERS"; then
		share "$bench" "$tree" --mount "$mounts" --addr "$addr" "${watch[@]}"
	elif among "$CLIENTS"; then
		share "$shoal" "$tree-light" --clients "$clients_each" --processes "${PROCESSES:-1}" --client-cache 16MiB --zone "$zone" --addr "$addr" --credential "$programs/creds/client.pem" "${watch[@]}"
	elif among "$NIGHTS"; then
		for resize; do
			sleep_until $((start + ${resize%:*}))
			name=$tree-${resize%:*}-$me
			(
				for i in $(seq "$nodes_each"); do node "$name-$i" "$i" "${night_flags[@]}" & done
				wait
			)
			rm -rf "${dir:?}/$name"-*
		done
	elif among "${stores[0]}"; then
		admin=(--addr "$addr" --credential "$programs/creds/admin.pem")
		for resize; do
			sleep_until $((start + ${resize#*:}))
			"$shoal" status "${admin[@]}" >"$logs/$tree-status-${resize#*:}.txt" || true
			mapfile -t names < <(for host in $NIGHTS; do seq -f "$tree-${resize%:*}-$host-%g" "$nodes_each"; done)
			if [[ -z $NIGHTS ]]; then mapfile -t names < <(seq -f day%g $((${#days[@]} * 3 / 4)) $((${#days[@]} - 1))); fi
			timeout 400 "$shoal" node drain "${names[@]}" "${admin[@]}" >"$logs/$tree-drain-${resize#*:}.log" 2>&1 || echo "The drain failed."
			echo "The drain at ${resize#*:} s took $((EPOCHSECONDS - start - ${resize#*:})) s."
		done
	fi
	wait
	;;
load)
	if among "$CLIENTS"; then
		if [[ $3 == hot-set ]]; then own=(--share "$place/$length"); else own=(--keep); fi
		sleep_until $(($2 - 40))
		"$shoal" bench "${@:3}" "${own[@]}" --start-at "$(date -u -d "@$2" +%FT%TZ)" --zone "$zone" --addr "$addr" \
			--credential "$programs/creds/client.pem" --json "$logs/$1.load.json" >"$logs/$1.log" 2>&1 || tail -n 3 "$logs/$1.log"
	fi
	;;
tcp)
	if among "$CLIENTS" && ((place < ${#days[@]})); then
		timeout 30 iperf3 --server --one-off >/dev/null
	elif among "$DAYS"; then
		read -ra takers <<<"$CLIENTS"
		sleep 3
		iperf3 --client "${takers[place]}" --parallel 4 --time 8 --format M | tail -n 3 | tee "$logs/tcp.txt"
	fi
	;;
clean)
	awk -v dir="$dir/" 'index($2, dir) == 1 { print $2 }' /proc/mounts | xargs -r umount -l
	rm -rf "$dir"
	;;
*)
	echo "There is no step $step." >&2
	exit 2
	;;
esac
