package check

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// expectNoLedger gives members that lack confirmed writes the time of several elections, and fails if they then answer.
func (r *Run) expectNoLedger(ctx context.Context) error {
	if err := trial.Sleep(ctx, 4*time.Second); err != nil {
		return err
	}
	var head struct{ Number int64 }
	if err := r.Tidemark(ctx, r.Standby(), &head, "points", "--last", "1"); err == nil {
		return fmt.Errorf("etcd answers from old disks, whose last sync point is %d and not %d", head.Number, r.Points.Newest().Number)
	}
	return nil
}

// forgetfulMember is etcdDisk with a disk that no peer can date. It is saved after the member that is behind has last heard of it.
func forgetfulMember(ctx context.Context, r *Run) error {
	return copying(nothing, func(ctx context.Context, r *Run) error {
		sites := topology.Sites()
		r.Random.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
		forgetful, behind, knowing := "etcd:"+sites[0], "etcd:"+sites[1], "etcd:"+sites[2]
		if err := errors.Join(r.awaitWholeEtcd(ctx), r.Lab.Kill(ctx, behind), r.Lab.SnapshotDisk(ctx, forgetful)); err != nil {
			return err
		}
		if _, err := r.AwaitFresh(ctx); err != nil {
			return err
		}
		r.Fault("forgetful-member", forgetful+" without "+knowing)
		if err := errors.Join(r.Lab.Kill(ctx, knowing), r.Lab.RollBackDisk(ctx, forgetful), r.Lab.Start(ctx, behind), r.expectNoLedger(ctx)); err != nil {
			return err
		}
		var seen struct {
			HoldingBack []struct{ Code, Cause string } `json:"holding_back"`
		}
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			err := r.Tidemark(ctx, r.Standby(), &seen, "status")
			if said := fmt.Sprint(seen); !strings.Contains(said, "no_quorum") || !strings.Contains(said, "has confirmed are missing") {
				return fmt.Errorf("status does not say what the members wait for: %s (%v)", said, err)
			}
			return nil
		}); err != nil {
			return err
		}
		return errors.Join(r.Recover(ctx), r.awaitWholeEtcd(ctx))
	})(ctx, r)
}

// restoredEtcd leaves etcd's clients running, so that the members learn what they have forgotten.
func restoredEtcd(ctx context.Context, r *Run) error {
	if err := errors.Join(r.Lab.SnapshotEtcd(ctx), r.keepPublishing(ctx, 2*time.Second)); err != nil {
		return err
	}
	r.Fault("roll-back-etcd", "")
	if err := r.Lab.RollBackEtcd(ctx); err != nil {
		return err
	}
	// The leases from before the restore are still good. No other may follow them.
	leasesEnd := time.Now().Add(defaultLease)
	if err := errors.Join(r.expectNoLedger(ctx), trial.Sleep(ctx, time.Until(leasesEnd)), r.expectFenced(ctx, r.Primary(), time.Second)); err != nil {
		return err
	}
	return errors.Join(r.noticeAndRebuild(ctx), r.awaitWholeEtcd(ctx))
}
