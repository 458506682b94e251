// Command gotools drives the Go libraries of the suite. It is a module of its own, so that Tidemark does not depend on them.
package main

import (
	"context"
	"database/sql"
	"log"
	"os"
	"strconv"

	"github.com/golang-migrate/migrate/v4"
	migratepgx "github.com/golang-migrate/migrate/v4/database/pgx/v5"
	_ "github.com/golang-migrate/migrate/v4/source/file"
	_ "github.com/jackc/pgx/v5/stdlib"
	"github.com/pressly/goose/v3"
)

func main() {
	db, err := sql.Open("pgx", os.Getenv("DATABASE_URL"))
	must(err)
	switch args := os.Args[2:]; os.Args[1] {
	case "goose":
		must(goose.RunContext(context.Background(), args[0], db, "."))
	case "migrate":
		useMigrate(db, args[0], args[1])
	case "gorm":
		useGORM(db, args[0])
	case "river":
		useRiver(context.Background())
	default:
		log.Fatalf("unknown tool %q", os.Args[1])
	}
}

func useMigrate(db *sql.DB, action, number string) {
	version, err := strconv.Atoi(number)
	must(err)
	driver, err := migratepgx.WithInstance(db, &migratepgx.Config{})
	must(err)
	migrations, err := migrate.NewWithDatabaseInstance("file://.", "pgx", driver)
	must(err)
	if action == "force" {
		must(migrations.Force(version))
	} else {
		must(migrations.Migrate(uint(version)))
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
