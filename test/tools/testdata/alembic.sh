# Alembic and SQLAlchemy: an enum that gains a label, a concurrent index, a change of type, and a downgrade.
alembic() { /usr/bin/python3 -m alembic.config "$@"; }

first() {
	alembic init migrations
	sed -i 's|^sqlalchemy.url.*|sqlalchemy.url = postgresql://|' alembic.ini
	cat >migrations/versions/one.py <<-'END'
		import sqlalchemy as sa
		from alembic import op
		from sqlalchemy.dialects.postgresql import JSONB
		revision, down_revision = "one", None
		def upgrade():
		    payouts = op.create_table("payouts",
		        sa.Column("id", sa.Integer, sa.Identity(), primary_key=True),
		        sa.Column("state", sa.Enum("new", "sent", name="payout_state"), nullable=False, server_default="new"),
		        sa.Column("cents", sa.Integer, sa.CheckConstraint("cents BETWEEN 0 AND 1000000")),
		        sa.Column("fee", sa.Integer, sa.Computed("id % 7")),
		        sa.Column("bank", JSONB))
		    op.bulk_insert(payouts, [{"cents": n, "bank": {"iban": str(n)}} for n in range(300)])
	END
	cat >migrations/versions/two.py <<-'END'
		import sqlalchemy as sa
		from alembic import op
		revision, down_revision = "two", "one"
		def upgrade():
		    with op.get_context().autocommit_block():
		        op.execute("ALTER TYPE payout_state ADD VALUE IF NOT EXISTS 'returned'")
		        op.create_index("returned", "payouts", ["id"], postgresql_where=sa.text("state = 'returned'"), postgresql_concurrently=True)
		    op.alter_column("payouts", "cents", type_=sa.Numeric(12, 2))
		    op.add_column("payouts", sa.Column("created", sa.DateTime(timezone=True), server_default=sa.func.now()))
		def downgrade():
		    op.drop_column("payouts", "created")
		    op.drop_index("returned")
	END
	for step in 'upgrade one' 'upgrade two' 'downgrade one' 'upgrade head'; do
		alembic $step
		synced
	done
	again
}

again() {
	alembic upgrade head
	/usr/bin/python3 - <<-'END'
		import sqlalchemy as sa
		from sqlalchemy.ext.automap import automap_base
		from sqlalchemy.orm import Session
		engine, base = sa.create_engine("postgresql://"), automap_base()
		base.prepare(autoload_with=engine)
		Payout = base.classes.payouts
		with Session(engine) as session, session.begin():
		    session.add_all(Payout(cents=n) for n in range(50))
		    with session.begin_nested():
		        session.query(Payout).filter(Payout.cents < 5).update({"state": "returned"})
	END
}
