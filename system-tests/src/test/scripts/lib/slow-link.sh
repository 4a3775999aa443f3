# slow_link KB_PER_S: the kernel passes only so much to the first node's HTTP port. It needs a network namespace of its own.
slow_link() {
  ip link set lo mtu 1500 gso_max_size 1500 &&
    tc qdisc add dev lo root handle 1: htb &&
    tc class add dev lo parent 1: classid 1:1 htb rate "$1kbps" burst 3000 &&
    tc qdisc add dev lo parent 1:1 pfifo limit $(($1 / 10 + 10)) &&
    tc filter add dev lo parent 1: protocol ip u32 match ip dport "$PORT" 0xffff flowid 1:1 || broken "no tc"
}
