package pgtest

import "testing"

func TestServerSurvivesACrash(t *testing.T) {
	s := Start(t)
	s.Crash()
	s.Boot()
	s.Exec("SELECT FROM tidemark.node")
}
