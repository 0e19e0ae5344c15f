//! The stored form of a [`GroupMember`].

use serde::{Deserialize, Serialize};

use super::{GroupMember, Incarnation, JointRole, ReplicaId};

/// The first two variants have the encoding of the `bool` that cluster version 1 stores.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Role {
    Learner,
    Voter,
    JointVoter(JointRole),
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedMember {
    id: ReplicaId,
    incarnation: Incarnation,
    role: Role,
    generation: u64,
}

impl From<GroupMember> for EncodedMember {
    fn from(GroupMember { id, incarnation, is_voter, joint_role, generation }: GroupMember) -> Self {
        let role = if is_voter { joint_role.map_or(Role::Voter, Role::JointVoter) } else { Role::Learner };
        Self { id, incarnation, role, generation }
    }
}

impl From<EncodedMember> for GroupMember {
    fn from(EncodedMember { id, incarnation, role, generation }: EncodedMember) -> Self {
        let joint_role = if let Role::JointVoter(joint_role) = role { Some(joint_role) } else { None };
        Self { id, incarnation, is_voter: !matches!(role, Role::Learner), joint_role, generation }
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::NodeId;

    use super::*;

    #[test]
    fn roles_extend_the_encoding_of_a_bool() {
        let learner = GroupMember::new_learner(ReplicaId { node: NodeId(2), serial: 3 }, Incarnation(4), 5);
        for (is_voter, joint_role, expected) in [
            (false, None, &[2, 3, 4, 0, 5][..]),
            (true, None, &[2, 3, 4, 1, 5]),
            (true, Some(JointRole::Outgoing), &[2, 3, 4, 2, 0, 5]),
            (true, Some(JointRole::Incoming), &[2, 3, 4, 2, 1, 5]),
        ] {
            let member = GroupMember { is_voter, joint_role, ..learner };
            assert_eq!(postcard::to_stdvec(&member).unwrap(), expected);
            assert_eq!(postcard::from_bytes(expected), Ok(member));
        }
    }
}
