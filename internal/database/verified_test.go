package database

import "testing"

func TestAConninfoMustCheckAnotherMachinesCertificate(t *testing.T) {
	for conninfo, want := range map[string]bool{
		"host=db.example": true, "host=db.example sslmode=disable": true, "host=db.example sslmode=allow": true, "host=10.0.0.1 sslmode=require": true,
		"host=127.0.0.1,db.example sslmode=require": true, "postgresql://db.example/payments?sslmode=prefer": true,
		"host=db.example sslmode=verify-ca": false, "postgresql://db.example/payments?sslmode=verify-full": false,
		"host=/run/postgresql": false, "host=localhost": false, "host=127.0.0.2 sslmode=disable": false, "host=::1": false,
	} {
		if got, err := trustsAnybody(conninfo); got != want || err != nil {
			t.Errorf("%s gives %v, %v", conninfo, got, err)
		}
	}
}
