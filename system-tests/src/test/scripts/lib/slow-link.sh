# slow_link KB_PER_S: the kernel passes only so much to the first node's HTTP port. It needs a network namespace of its own.
slow_link() {
  ip link set lo mtu 1500 gso_max_size 1500 &&
    tc qdisc add dev lo root handle 1: htb &&
    tc class add dev lo parent 1: classid 1:1 htb rate "$1kbps" burst 3000 &&
    tc qdisc add dev lo parent 1:1 pfifo limit $(($1 / 10 + 10)) &&
    tc filter add dev lo parent 1: protocol ip u32 match ip dport "$PORT" 0xffff flowid 1:1 || broken "no tc"
}

# crawl_links PID HTTP_PORT KBIT_PER_S: the same for all other sockets that a node has open, each way behind a queue of 100 packets.
crawl_links() {
  local port way class=0
  ip link set lo mtu 1500 gso_max_size 1500 && tc qdisc add dev lo root handle 1: htb || broken "no tc"
  for way in sport dport; do
    class=$((class + 1))
    tc class add dev lo parent 1: classid 1:$class htb rate "$3kbit" burst 3000 quantum 1500 &&
      tc qdisc add dev lo parent 1:$class pfifo limit 100 || broken "no tc"
    for port in $(ss -Htanp | grep "pid=$1," | awk '{ sub(/.*:/, "", $4); print $4 }' | sort -u | grep -vx "$2"); do
      tc filter add dev lo parent 1: protocol ip u32 match ip $way "$port" 0xffff flowid 1:$class || broken "no filter"
    done
  done
}
