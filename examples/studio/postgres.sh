#!/usr/bin/env bash
# Times the transfers of Transfers.java in PostgreSQL: a million accounts, serializable, with a synchronous standby. Run it as an ordinary
# user, with PostgreSQL's programs on the path:
#
#   examples/studio/postgres.sh SECONDS CLIENTS[:EXPONENT]...
set -eu
WORK=$(mktemp -d)
export PGHOST=127.0.0.1 PGPORT=5440 PGDATABASE=postgres
trap 'for each in standby primary; do pg_ctl -s -D "$WORK/$each" stop -m immediate || true; done; rm -rf "$WORK"' EXIT

initdb -D "$WORK/primary" >/dev/null 2>&1
printf '%s\n' "shared_buffers = 2GB" "max_connections = 300" "max_wal_size = 8GB" "unix_socket_directories = ''" "log_min_messages = fatal" >>"$WORK/primary/postgresql.conf"
pg_ctl -s -D "$WORK/primary" -l /dev/null start
psql -q <<'SQL'
create table credits (member bigint primary key, credits bigint not null check (credits >= 0));
insert into credits select member, 1000000000 from generate_series(1, 1000000) member;
create function transfer(payer bigint, payee bigint) returns void language plpgsql as $$ begin
  update credits set credits = credits + case when payer <= payee then -1 else 1 end where member = least(payer, payee);
  update credits set credits = credits + case when payer <= payee then 1 else -1 end where member = greatest(payer, payee);
end $$;
vacuum analyze;
alter system set default_transaction_isolation = serializable;
SQL
pg_basebackup -c fast -R -D "$WORK/standby"
pg_ctl -s -D "$WORK/standby" -o "-p $((PGPORT + 1))" -l /dev/null start
psql -q -c "alter system set synchronous_standby_names = '*'" -c "select pg_reload_conf()" >/dev/null

for round in "${@:2}"; do
  draw="random(1, 1000000)"
  [ "${round#*:}" = "$round" ] || draw="random_zipfian(1, 1000000, ${round#*:})"
  printf '%s\n' "\\set payer $draw" "\\set payee $draw" "select transfer(:payer, :payee);" >"$WORK/transfer.sql"
  echo "$round: $(pgbench -n -M prepared -f "$WORK/transfer.sql" -T "$1" -c "${round%:*}" -j 8 --max-tries 0 | grep -E '^tps|^latency average' | xargs)"
done
