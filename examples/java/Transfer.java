// Moves money between accounts on two nodes, in one transaction with one timestamp.
//
// It needs only PostgreSQL's JDBC driver, and leaves each connection as a pool hands it out: with autocommit off.
//
// usage: java -cp postgresql.jar Transfer.java HOME_NODE HOME_URL FROM_SHARD FROM_ID OTHER_URL TO_SHARD TO_ID AMOUNT

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.postgresql.PGConnection;

public class Transfer {
    /**
     * Commits the open transactions of all the connections, or of none, and returns the timestamp.
     *
     * <p>Do all the work first, the home's included. If this throws, do not guess: the commit may have happened. Whatever is left
     * prepared is finished by Tidemark's agents, which ask the home.
     */
    static long commitAcross(String homeNode, Connection home, List<Connection> others) throws SQLException {
        String gid = "tidemark:" + homeNode + ":" + UUID.randomUUID();
        List<String> arguments = new ArrayList<>(List.of(literal(home, gid)));
        for (Connection other : others) {
            arguments.add(literal(other, lastValue(other, "PREPARE TRANSACTION " + literal(other, gid) + "; SELECT tidemark.ticket()")));
        }
        long timestamp = Long.parseLong(
            lastValue(home, "SELECT tidemark.decide(" + String.join(", ", arguments) + "); COMMIT; SELECT tidemark.last_commit_ts()"));

        for (Connection other : others) {
            // With autocommit off the driver sends BEGIN first, and COMMIT PREPARED cannot run inside a transaction.
            try (Statement finish = other.createStatement()) {
                other.setAutoCommit(true);
                try {
                    finish.execute("COMMIT PREPARED " + literal(other, gid + "@" + timestamp));
                } finally {
                    other.setAutoCommit(false);
                }
            } catch (SQLException e) {
                System.err.println("The transfer is decided, and an agent finishes this part: " + e.getMessage());
            }
        }
        return timestamp;
    }

    /** Sends statements in one round trip, so that a pooler keeps them on one server connection. */
    static String lastValue(Connection connection, String statements) throws SQLException {
        String last = null;
        try (Statement statement = connection.createStatement()) {
            for (boolean rows = statement.execute(statements); rows || statement.getUpdateCount() >= 0; rows = statement.getMoreResults()) {
                if (rows) {
                    ResultSet result = statement.getResultSet();
                    result.next();
                    last = result.getString(1);
                }
            }
        }
        return last;
    }

    static String literal(Connection connection, String text) throws SQLException {
        return "'" + connection.unwrap(PGConnection.class).escapeLiteral(text) + "'";
    }

    static void add(Connection connection, String shard, long account, long amount) throws SQLException {
        String table = connection.unwrap(PGConnection.class).escapeIdentifier(shard) + ".accounts";
        try (PreparedStatement update = connection.prepareStatement("UPDATE " + table + " SET balance = balance + ? WHERE id = ?")) {
            update.setLong(1, amount);
            update.setLong(2, account);
            if (update.executeUpdate() != 1) {
                throw new SQLException(shard + " has no account " + account);
            }
        }
    }

    public static void main(String[] args) throws SQLException {
        if (args.length != 8) {
            System.err.println("usage: Transfer HOME_NODE HOME_URL FROM_SHARD FROM_ID OTHER_URL TO_SHARD TO_ID AMOUNT");
            System.exit(2);
        }
        long amount = Long.parseLong(args[7]);
        try (Connection home = DriverManager.getConnection(args[1]); Connection other = DriverManager.getConnection(args[4])) {
            home.setAutoCommit(false);
            other.setAutoCommit(false);
            // Visit nodes in one fixed order everywhere: no server can see a deadlock that spans two.
            add(home, args[2], Long.parseLong(args[3]), -amount);
            add(other, args[5], Long.parseLong(args[6]), amount);
            System.out.println(commitAcross(args[0], home, List.of(other)));
        }
    }
}
