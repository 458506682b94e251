import os
import uuid

from django.contrib.auth.models import User
from django.contrib.postgres.fields import ArrayField
from django.contrib.postgres.indexes import GinIndex
from django.db import models, transaction

SECOND = os.environ["VERSION"] == "2"


class Invoice(models.Model):
    customer = models.ForeignKey(User, on_delete=models.CASCADE)
    reference = models.UUIDField(default=uuid.uuid4, unique=True)
    state = models.CharField(max_length=20 if SECOND else 10, default="open", db_index=True)
    amount = models.DecimalField(max_digits=14, decimal_places=2) if SECOND else models.IntegerField()
    details = models.JSONField(default=dict)
    tags = ArrayField(models.TextField(), default=list)
    watchers = models.ManyToManyField(User, related_name="watched")
    if SECOND:
        currency = models.CharField(max_length=3, default="EUR")
    else:
        note = models.TextField(default="")

    class Meta:
        constraints = [models.CheckConstraint(name="known_state", check=models.Q(state__in=["open", "paid"]))]
        indexes = [GinIndex(name="invoice_details", fields=["details"])] if SECOND else []


def work():
    with transaction.atomic():
        user = User.objects.create(username=str(uuid.uuid4()))
        invoices = Invoice.objects.bulk_create(Invoice(customer=user, amount=n, details={"n": n}, tags=["é"]) for n in range(200))
        invoices[0].watchers.add(user)
    with transaction.atomic():
        for invoice in Invoice.objects.select_for_update().filter(customer=user, amount__lt=20):
            invoice.state = "paid"
            invoice.save()
    Invoice.objects.filter(customer=user, amount__gte=190).delete()
    assert Invoice.objects.filter(customer=user, state="open").count() == 170
