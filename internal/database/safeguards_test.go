package database

import (
	"slices"
	"strings"
	"testing"
)

func TestSettingsThatTheFenceNeedsMustOutliveTheDisk(t *testing.T) {
	const libraries, database, required = "shared_preload_libraries", "tidemark.database", "tidemark.require_enrolment"
	const auto, inside, outside = "/data/postgresql.auto.conf", "/data/postgresql.conf", "/etc/tidemark.conf"
	named := fileSetting{database, "payments", outside}
	loaded := fileSetting{libraries, "tidemark", outside}
	for name, c := range map[string]struct {
		lines []fileSetting
		wrong []string
	}{
		"both outside":                    {[]fileSetting{loaded, named}, nil},
		"both on the command line":        {[]fileSetting{{libraries, "tidemark", ""}, {database, "payments", ""}}, nil},
		"the library by ALTER SYSTEM":     {[]fileSetting{named, {libraries, "pgaudit", outside}, {libraries, "pgaudit, tidemark", auto}}, []string{libraries}},
		"the library in the directory":    {[]fileSetting{named, {libraries, "tidemark", inside}}, []string{libraries}},
		"the database by ALTER SYSTEM":    {[]fileSetting{loaded, {database, "payments", auto}}, []string{database}},
		"another library by ALTER SYSTEM": {[]fileSetting{loaded, named, {libraries, "tidemark, pgaudit", auto}}, nil},
		"the waiver by ALTER SYSTEM":      {[]fileSetting{loaded, named, {required, "off", auto}}, nil},
		"a waiver in a file, overridden":  {[]fileSetting{loaded, named, {required, "False", outside}, {required, "on", auto}}, []string{required}},
		"a waiver on the command line":    {[]fileSetting{loaded, named, {required, "off", ""}}, []string{required}},
	} {
		server := safeguards{NarrowLogins: true, Database: "payments", Settings: map[string]string{"data_directory": "/data", "fsync": "on"}, Lines: c.lines}
		var got []string
		for _, s := range server.shortfalls(false) {
			got = append(got, strings.Fields(s.Fact)[0])
		}
		if !slices.Equal(got, c.wrong) {
			t.Errorf("%s: found %q, want %q", name, got, c.wrong)
		}
	}
}

func TestAServerMustAllowAlterSystem(t *testing.T) {
	server := safeguards{NarrowLogins: true, Settings: map[string]string{"fsync": "on"}}
	others := len(server.shortfalls(false))
	server.Settings["allow_alter_system"] = "off"
	if found := server.shortfalls(false); len(found) != others+1 || !strings.HasPrefix(found[0].Fact, "allow_alter_system is off") || found[0].Waiver != "" {
		t.Errorf("the shortfalls are %+v", found)
	}
}

func TestTheFenceMustOutlastTheNextStartAndAnOldBackup(t *testing.T) {
	server := safeguards{NarrowLogins: true, Database: "postgres",
		Settings: map[string]string{"data_directory": "/data", "fsync": "on", "tidemark.database": "postgres", "tidemark.missing_waiver_note": "/etc/note"},
		Lines:    []fileSetting{{"shared_preload_libraries", "tidemark", "/etc/tidemark.conf"}, {"shared_preload_libraries", "pgaudit", "/etc/postgresql.conf"}}}
	found := server.shortfalls(false)
	if len(found) != 2 || !strings.Contains(found[0].Fix, "/etc/note") || !strings.Contains(found[1].Fact, "next start") || found[0].Waiver+found[1].Waiver != "" {
		t.Errorf("the shortfalls are %+v", found)
	}
}
