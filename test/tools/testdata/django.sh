# Django: its own apps' migrations, and migrations that it writes itself from a model that changes.
manage() { PYTHONPATH=. /usr/bin/python3 -m django "$@" --settings settings; }

first() {
	mkdir billing
	touch billing/__init__.py
	cat >settings.py <<-'END'
		SECRET_KEY = "test"
		USE_TZ = True
		DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
		INSTALLED_APPS = ["django.contrib." + app for app in ("contenttypes", "auth", "sessions", "sites", "postgres")] + ["billing"]
		DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "postgres"}}
	END
	cp "$TESTDATA/python/django_models.py" billing/models.py
	for version in 1 2; do
		export VERSION=$version
		manage makemigrations billing --noinput
		manage migrate
		work
		synced
	done
	manage migrate billing 0001
	synced
	manage migrate
}

work() { manage shell -c 'from billing.models import work; work()'; }

again() { VERSION=2 work; }
