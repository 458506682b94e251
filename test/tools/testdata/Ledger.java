import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.UUID;
import org.postgresql.PGConnection;

public class Ledger {
    public static void main(String[] args) throws Exception {
        String url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT")
            + "/postgres?user=app&reWriteBatchedInserts=true&prepareThreshold=1&autosave=always";
        try (Connection db = DriverManager.getConnection(url); Statement sql = db.createStatement()) {
            db.setAutoCommit(false);
            db.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            sql.addBatch("CREATE TABLE IF NOT EXISTS entries (id bigserial PRIMARY KEY, key uuid UNIQUE, amount numeric, at timestamptz, token bytea)");
            sql.addBatch("ALTER TABLE entries ADD IF NOT EXISTS rate float8 DEFAULT 0.1");
            sql.executeBatch();
            PreparedStatement insert = db.prepareStatement("INSERT INTO entries (key, amount, at, token) VALUES (?, ?, ?, ?)");
            for (int n = 0; n < 500; n++) {
                insert.setObject(1, UUID.randomUUID());
                insert.setBigDecimal(2, BigDecimal.valueOf(n, 2));
                insert.setObject(3, OffsetDateTime.now());
                insert.setBytes(4, new byte[] {0, (byte) n});
                insert.addBatch();
            }
            insert.executeBatch();
            try {
                sql.execute("ALTER TABLE entries ADD CHECK (amount < 0)");
                throw new AssertionError("the check should have failed");
            } catch (SQLException expected) {
                db.commit(); // The driver has rolled back to its savepoint.
            }
            db.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY entries (amount) FROM STDIN", new StringReader("1.50\n2.50\n"));
            ResultSet rows = db.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
                .executeQuery("SELECT id, amount FROM entries ORDER BY id LIMIT 5");
            while (rows.next()) {
                rows.updateBigDecimal(2, rows.getBigDecimal(2).add(BigDecimal.ONE));
                rows.updateRow();
            }
            db.commit();
        }
    }
}
