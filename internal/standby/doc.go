// Package standby holds the path of a change, one step in each folder: decode and ship on the primary, and spool and apply on
// the standby, where session ties them together. The package seed makes a node's initial copy.
//
// The tests here run that whole path between two servers, with both agents inside the test's process.
package standby
