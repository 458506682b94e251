package main

import (
	"database/sql"

	"gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/clause"
)

type Plan struct {
	Code  string `gorm:"primaryKey"`
	Cents int64  `gorm:"check:cents >= 0"`
}

func useGORM(conn *sql.DB, version string) {
	db, err := gorm.Open(postgres.New(postgres.Config{Conn: conn}), &gorm.Config{})
	must(err)
	plan := Plan{Code: "basic", Cents: 900}
	if version == "1" {
		type Subscription struct {
			gorm.Model
			Seats    int16
			PlanCode string
			Plan     Plan
		}
		must(db.AutoMigrate(&Subscription{}))
		must(db.Create(&[]Subscription{{Seats: 1, Plan: plan}, {Seats: 2, Plan: plan}}).Error)
		return
	}
	type Subscription struct {
		gorm.Model
		Seats    int64  `gorm:"not null;index"`
		Period   string `gorm:"size:10;default:month;comment:How often it is billed"`
		PlanCode string
		Plan     Plan
	}
	must(db.AutoMigrate(&Subscription{}))
	must(db.Transaction(func(tx *gorm.DB) error {
		must(tx.Clauses(clause.OnConflict{UpdateAll: true}).Create(&plan).Error)
		must(tx.Create(&Subscription{Seats: 1 << 40, Plan: plan}).Error)
		return tx.Transaction(func(tx *gorm.DB) error { return tx.Delete(&Subscription{}, "seats = 1").Error })
	}))
}
