# Rails' Active Record: migrations under its advisory lock, a rollback, fixtures' way of disabling triggers, and upserts.
rails() { ruby -e 'require "active_record"; ActiveRecord::Base.establish_connection(ENV["DATABASE_URL"])
	migrations = ActiveRecord::MigrationContext.new("migrate", ActiveRecord::SchemaMigration)' -e "$1"; }

first() {
	mkdir migrate
	cat >migrate/1_create_charges.rb <<-'END'
		class CreateCharges < ActiveRecord::Migration[6.1]
		  def change
		    enable_extension "pgcrypto"
		    create_table(:merchants, id: :uuid) { |t| t.string :name, null: false, index: { unique: true }; t.timestamps }
		    create_table :charges, comment: "One for each attempt" do |t|
		      t.references :merchant, type: :uuid, foreign_key: { on_delete: :cascade }
		      t.integer :cents, :lock_version, default: 0
		      t.string :state, default: "new"
		      t.inet :address
		      t.check_constraint "state IN ('new', 'captured')"
		    end
		  end
		end
	END
	cat >migrate/2_widen_charges.rb <<-'END'
		class WidenCharges < ActiveRecord::Migration[6.1]
		  disable_ddl_transaction!
		  def change
		    add_column :charges, :metadata, :jsonb, default: {}, null: false
		    add_index :charges, :metadata, using: :gin, algorithm: :concurrently
		    rename_table :merchants, :sellers
		    rename_table :sellers, :merchants
		    reversible { |way| way.up { change_column :charges, :cents, :bigint } }
		  end
		end
	END
	rails 'migrations.migrate(1)'
	work
	for step in migrate rollback migrate; do
		synced
		rails "migrations.$step"
	done
	PGUSER=postgres DATABASE_URL=${DATABASE_URL/app@/postgres@} rails 'ActiveRecord::Base.connection.disable_referential_integrity {}'
}

work() {
	rails 'class Merchant < ActiveRecord::Base; has_many :charges; end; class Charge < ActiveRecord::Base; end
		merchant = Merchant.create!(name: SecureRandom.hex)
		Charge.upsert_all((1..200).map { |n| { merchant_id: merchant.id, cents: n, address: "10.0.0.#{n}" } })
		merchant.charges.limit(10).each { |charge| charge.with_lock { charge.update!(state: "captured") } }
		raise "wrong count" unless merchant.charges.where(state: "new").count == 190'
}

again() {
	rails migrations.migrate
	work
}
