package org.seqshard.cluster.catalog;

import static org.seqshard.cluster.catalog.Draft.require;

import org.seqshard.wire.UserRecord;

/** The commands about users. A user has one token, so putting a user again revokes the old one. */
final class Users {
  private Users() {}

  static void put(Draft draft, UserRecord user, long millis) {
    Names.requireValid("user", user.getName());
    if (draft.follows(Rules.FORMAT_3)) {
      Room.requireForName("user", user.getName(), draft.head.getUsersMap());
    }
    draft.head.putUsers(user.getName(), user.toBuilder().setCreatedMillis(millis).build());
    var others =
        draft.head.getRemovedUsersList().stream().filter(n -> !n.equals(user.getName())).toList();
    draft.head.clearRemovedUsers().addAllRemovedUsers(others);
    finish(draft);
  }

  static void remove(Draft draft, String name) {
    Names.known("user", name, draft.head.getUsersMap());
    draft.head.removeUsers(name);
    if (draft.follows(Rules.FORMAT_2)) {
      draft.head.addRemovedUsers(name);
    }
    if (draft.follows(Rules.FORMAT_3) && draft.head.getRemovedUsersCount() > Room.MOST_NAMES) {
      var latest = draft.head.getRemovedUsersList().stream().skip(1).toList();
      draft.head.clearRemovedUsers().addAllRemovedUsers(latest);
    }
    finish(draft);
  }

  private static void finish(Draft draft) {
    require(
        draft.head.getUsersMap().values().stream()
            .anyMatch(user -> user.getRole() == UserRecord.Role.ADMIN),
        "That would leave no admin. Add another first.");
    draft.startEpoch();
  }
}
