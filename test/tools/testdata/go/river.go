package main

import (
	"context"
	"os"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/riverqueue/river"
	"github.com/riverqueue/river/riverdriver/riverpgxv5"
	"github.com/riverqueue/river/rivermigrate"
)

type capture struct{ Payment int }

func (capture) Kind() string { return "capture" }

func useRiver(ctx context.Context) {
	pool, err := pgxpool.New(ctx, os.Getenv("DATABASE_URL"))
	must(err)
	driver := riverpgxv5.New(pool)
	migrator, err := rivermigrate.New(driver, nil)
	must(err)
	_, err = migrator.Migrate(ctx, rivermigrate.DirectionUp, nil)
	must(err)

	workers := river.NewWorkers()
	river.AddWorker(workers, river.WorkFunc(func(context.Context, *river.Job[capture]) error { return nil }))
	client, err := river.NewClient(driver, &river.Config{Queues: map[string]river.QueueConfig{river.QueueDefault: {MaxWorkers: 10}}, Workers: workers})
	must(err)
	completed, unsubscribe := client.Subscribe(river.EventKindJobCompleted)
	defer unsubscribe()
	must(client.Start(ctx))
	const jobs = 30
	for n := range jobs {
		_, err := client.Insert(ctx, capture{n}, nil)
		must(err)
	}
	for range jobs {
		<-completed
	}
	must(client.Stop(ctx))
}
