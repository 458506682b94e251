package doctor

import "testing"

func TestSettingsThatTheFenceNeedsMustOutliveTheDisk(t *testing.T) {
	const libraries, database, auto, outside = "shared_preload_libraries", "tidemark.database", "/data/postgresql.auto.conf", "/etc/tidemark.conf"
	for name, c := range map[string]struct {
		lines []fileSetting
		lost  string
	}{
		"both outside":                    {[]fileSetting{{libraries, "tidemark", outside}, {database, "payments", outside}}, ""},
		"the library by ALTER SYSTEM":     {[]fileSetting{{libraries, "pgaudit", outside}, {libraries, "pgaudit, tidemark", auto}}, libraries},
		"the database by ALTER SYSTEM":    {[]fileSetting{{libraries, "tidemark", outside}, {database, "payments", auto}}, database},
		"another library by ALTER SYSTEM": {[]fileSetting{{libraries, "tidemark", outside}, {libraries, "tidemark, pgaudit", auto}}, ""},
	} {
		check := serverCheck{serverFacts: &serverFacts{Database: "payments", Settings: map[string]string{"data_directory": "/data"}, loading: c.lines}}
		if got := check.lostWithDisk("postgresql.auto.conf"); got != c.lost {
			t.Errorf("%s: %q would be lost", name, got)
		}
	}
}
