#!/usr/bin/python3
"""Moves money between accounts on two nodes, in one transaction with one timestamp.

It needs only psycopg 3, and works through PgBouncer in transaction mode.

usage: transfer.py HOME_NODE HOME_CONNINFO FROM_SHARD FROM_ID OTHER_CONNINFO TO_SHARD TO_ID AMOUNT
"""

import sys
import uuid

import psycopg
from psycopg import sql


def last_value(conn, statements):
    """Sends statements as one message, so that a pooler keeps them on one server connection."""
    cursor = conn.execute(statements)
    while cursor.nextset():
        pass
    return cursor.fetchone()[0]


def commit_across(home_node, home, others):
    """Commits the open transactions of all the connections, or of none, and returns the timestamp.

    Do all the work first, the home's included. If this raises, do not guess: the commit may have happened. Whatever is
    left prepared is finished by Tidemark's agents, which ask the home.
    """
    if home.info.transaction_status != psycopg.pq.TransactionStatus.INTRANS:
        raise ValueError("the home has no open transaction, or one that has failed")

    gid = f"tidemark:{home_node}:{uuid.uuid4().hex}"
    prepare = sql.SQL("PREPARE TRANSACTION {}; SELECT tidemark.ticket()").format(gid)
    tickets = sql.SQL(", ").join([sql.Literal(last_value(other, prepare)) for other in others])

    decide = sql.SQL("SELECT tidemark.decide({}, {}); COMMIT; SELECT tidemark.last_commit_ts()").format(gid, tickets)
    timestamp = last_value(home, decide)

    for other in others:
        try:
            other.execute(sql.SQL("COMMIT PREPARED {}").format(f"{gid}@{timestamp}"))
        except psycopg.Error:
            pass  # It is decided. An agent has finished it already, or will.
    return timestamp


def add(conn, shard, account, amount):
    conn.execute("BEGIN")
    update = sql.SQL("UPDATE {}.accounts SET balance = balance + %s WHERE id = %s").format(sql.Identifier(shard))
    if conn.execute(update, (amount, account)).rowcount != 1:
        raise LookupError(f"{shard} has no account {account}")


def connect(conninfo):
    # With autocommit, psycopg leaves BEGIN and COMMIT to us. Older PgBouncers do not keep prepared statements.
    return psycopg.connect(conninfo, autocommit=True, prepare_threshold=None)


def main(home_node, home_conninfo, from_shard, from_id, other_conninfo, to_shard, to_id, amount):
    with connect(home_conninfo) as home, connect(other_conninfo) as other:
        # Visit nodes in one fixed order everywhere: no server can see a deadlock that spans two.
        add(home, from_shard, int(from_id), -int(amount))
        add(other, to_shard, int(to_id), int(amount))
        print(commit_across(home_node, home, [other]))


if __name__ == "__main__":
    if len(sys.argv) != 9:
        sys.exit(__doc__)
    main(*sys.argv[1:])
